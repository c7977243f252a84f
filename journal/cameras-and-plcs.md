# A camera, a PLC and a rollout

## The problem

The pilot's user wrote 19 lines for Aravis, 8 for OPC UA and 25 of shell to start 14 processes. The short versions are wrong in ways that show only on a line: a lost picture goes unnoticed,
a PLC keeps an old verdict, and nothing restarts. A model that found nothing drove the PLC for 144 s.

## Where the libraries come from

| Library | Debian 12 | conda-forge | Debian 13 | Chosen |
|---|---|---|---|---|
| Aravis | 0.8.26 | not needed | | The package. Its `pkg-config` file needs `libusb-1.0-0-dev`, which it does not depend on. The fake camera is in the library, but in no program, so the test has eight lines around it. |
| open62541 | none, also in the backports | none | 1.4.11 | On Debian 12, `setup.sh` compiles Debian 13's source package. That took 41 s on six busy cores. |

Adding Debian 13 as a source of binaries would have let apt replace libc. So its lists go into a temporary folder, and only the source is taken.

CMake knows neither library. `examples/devices/Makefile` is what users copy, so the package and the tests use that too. With CPack's own search for dependencies, every controller
would have needed Aravis, GLib and libusb, and an upgrade without a network would have failed. They are now only recommended.

## Decisions

- **No discovery.** `arv_camera_new` with an address still tries each interface. The source asks the kernel for the route, and opens the device with both addresses.
- **A lost picture is a cause.** The source follows the camera's frame ids. At a gap it fails one turn and empties its queue, so the sink hears of it and the pictures are fresh again.
  Sending the newest picture instead would hide that a camera is faster than its chain.
- **Both programs exit when their device goes.** A sink that kept taking results while it reconnects would make them count as on time. Once it is gone, `status` says so, and systemd is the one retry loop.
- **The sink reads each variable's type** instead of taking it as an option. A PLC refuses a write of any other type, and the types are already written down there.
- **The template runs a script.** With `ExecStart=$COMMAND` from an environment file, the quotes and semicolons of a Siemens node id would pass through two sets of systemd's rules.
  The agent's unit does not pass `--program-group` by itself, since that would clash with the same option in an existing `agent.env`.
- **No `apply --shadow`.** A graph already does it: a second branch, a join and a side sink, with the camera's frame sent once. The product cannot judge a result, so a new state in the life cycle would have added nothing but the way to say it.

## Not tried

Real cameras and PLCs, and the template under a running systemd. Its test is `systemd-analyze verify`. The fake camera takes the packet delay, but nothing measures whether it keeps to it.
