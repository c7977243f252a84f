/* The stage of model.py, in C. */
#include <hollowmere.h>

int main(int argc, char** argv) {
  struct hm_program stage;
  struct hm_turn turn;
  if (argc != 2 || !hm_open(&stage, HM_STAGE, argv[1], "count-spots", NULL)) return 2;
  for (;;) {
    if (!hm_next(&stage, &turn, -1)) continue; /* a signal was handled, perhaps by a library */
    const uint8_t* pixels = turn.input;
    uint32_t spots = 0;
    for (size_t i = 0; i < turn.input_length; ++i) spots += pixels[i] == 0;
    if (turn.output_capacity >= sizeof spots) memcpy(turn.output, &spots, sizeof spots);
    hm_done(&stage, sizeof spots);
  }
}
