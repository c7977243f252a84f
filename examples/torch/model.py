#!/usr/bin/python3
"""A PyTorch stage that finds the dark pit in each picture, with one call for a whole batch. It uses a GPU if it can.

`model.py NODE` serves that edge node. `model.py --times` prints a table for `hollowmere profile --run-times -`.
"""
# mypy: disable-error-code="import"
from __future__ import annotations

import contextlib
import ctypes
import sys
import warnings
from typing import Any, Iterator, Sequence

import hollowmere
import torch

SIDE, PIT, MOST_FRAMES = 128, 4, 4
PINNED_BYTES = 64 << 20  # frames lie at the lowest free place, and what is pinned takes real memory
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def tensor_of(memory: memoryview) -> Any:
    return torch.frombuffer(memory, dtype=torch.uint8)


@contextlib.contextmanager
def pin(memory: memoryview) -> Iterator[None]:
    """Lets the GPU fetch frames from where the agent puts them. Without it, the driver copies each one first."""
    with contextlib.ExitStack() as undo:
        if DEVICE == "cuda":
            driver, start, read_only = ctypes.CDLL("libcuda.so.1"), ctypes.c_void_p(tensor_of(memory).data_ptr()), 8
            if error := driver.cuMemHostRegister_v2(start, ctypes.c_size_t(PINNED_BYTES), read_only):
                print(f"The input is not pinned: CUDA error {error}.", file=sys.stderr)
            else:
                undo.callback(driver.cuMemHostUnregister, start)
        yield


class Model:
    def __init__(self) -> None:
        self.frames = torch.zeros((MOST_FRAMES, 1, SIDE, SIDE), dtype=torch.uint8, device=DEVICE)
        self.network = torch.nn.Conv2d(1, 1, PIT, bias=False).to(DEVICE)  # load your own here
        torch.nn.init.constant_(self.network.weight, -1)

    def find_pits(self, pictures: Sequence[memoryview]) -> Any:
        """An array with the pit's row and column for each picture."""
        for frame, picture in zip(self.frames, pictures):
            frame.copy_(tensor_of(picture).view_as(frame), non_blocking=True)
        darkness = self.network(self.frames[:len(pictures)].float())[:, 0]
        places = torch.stack([darkness.amax(2).argmax(1), darkness.amax(1).argmax(1)], 1)
        return places.to(torch.uint8).cpu().numpy()  # waits for the GPU, so no input is read after its turn


def main(argument: str) -> None:
    warnings.filterwarnings("ignore", "The given buffer is not writable")
    torch.set_grad_enabled(False)
    torch.set_num_threads(1)
    model, blank, sizes = Model(), memoryview(bytes(SIDE * SIDE)), range(1, MOST_FRAMES + 1)
    for size in sizes:  # the first call of each size is slow
        model.find_pits([blank] * size)
    if argument == "--times":
        print("frames,time_us")
        for size in [*sizes] * 200:
            began_us = hollowmere.now_us()
            model.find_pits([blank] * size)
            print(f"{size},{hollowmere.now_us() - began_us}")
        return
    for batch in hollowmere.stage(argument, "find-pits", pin=pin).batches():
        hollowmere.send_batch(batch, model.find_pits([turn.input for turn in batch]))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
