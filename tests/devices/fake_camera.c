/* Aravis's own fake GigE Vision camera, on 127.0.0.1. Debian ships it in the library, but not as a program. */
#include <arv.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  if (!arv_gv_fake_camera_is_running(arv_gv_fake_camera_new("127.0.0.1", "test"))) return 1;
  puts("ready");
  fflush(stdout);
  pause();
}
