/* Aravis's own fake GigE Vision camera, on 127.0.0.1. Debian ships it in the library, but not as a program. */
#include <arv.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  ArvGvFakeCamera* camera = arv_gv_fake_camera_new("127.0.0.1", "test");
  if (!arv_gv_fake_camera_is_running(camera)) return 1;
  setlinebuf(stdout);
  puts("ready");
  for (guint32 was_running = 0;; usleep(1000)) {
    const guint32 is_running = arv_fake_camera_get_acquisition_status(arv_gv_fake_camera_get_fake_camera(camera));
    if (is_running != was_running) puts(is_running ? "started" : "stopped");
    was_running = is_running;
  }
}
