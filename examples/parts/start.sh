#!/bin/sh
# Starts the three programs on both servers of the cluster in $HOLLOWMERE_DIR, and returns when they have attached.
# In that folder they write camera.txt, gate.txt and programs.log, and programs.pids names them.
here=$(cd "$(dirname "$0")" && pwd)
start() {
  HOLLOWMERE_SOCKET="$HOLLOWMERE_DIR/programs/$server.sock" python3 -B "$here/$1.py" "$server" \
    >>"$HOLLOWMERE_DIR/$1.txt" 2>>"$HOLLOWMERE_DIR/programs.log" &
  echo $!
}
for server in edge-1 edge-2; do
  for program in camera model gate; do start $program; done
done >"$HOLLOWMERE_DIR/programs.pids"
for _ in $(seq 300); do
  [ "$(hollowmere status -o json | grep -o '"processes"' | wc -l)" = 6 ] && exit
  sleep 0.2
done
echo "The programs have not attached; see $HOLLOWMERE_DIR/programs.log" >&2
exit 1
