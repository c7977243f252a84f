"""A hosted camera needs most of its period to send a picture at its booked pace. A new spec only gives its chain an
earlier release_us. The first new release comes while the last old picture is still booked on the camera's only pacer,
so a camera that keeps to its pace loses frames in a move that promises to lose none. With --control the new release_us
is later than the old one."""
import lib
import lib_camera


def test():
    spec = lib.line("inspect", bytes=170000, deadline_us=300000, release_us=100000 if lib.CONTROL else 190000)
    with lib.Cluster(lib_camera.plant()) as c:
        c.models(["v1"], ["edge-1"])
        return lib_camera.through(
            c, spec, lambda _: f"the put got {c.put({**spec, 'release_us': 190000 if lib.CONTROL else 20000})[0]}"
        )


lib.main(test)
