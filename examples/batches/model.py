"""The stage: one call of the network for a whole batch. Its argument is the edge node that it runs on."""
import sys

import hollowmere
from network import Network

network = Network()
for batch in hollowmere.stage(sys.argv[1], "find-pits").batches():
    for turn, third in zip(batch, network.find_pits([turn.input for turn in batch])):
        turn.send(bytes([third]))
