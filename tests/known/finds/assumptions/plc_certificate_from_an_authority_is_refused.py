"""The manual says to give --trust the PLC's own certificate. If an authority has signed that, the OPC UA sink cannot
connect, since open62541 also wants the issuer, and no option takes one. In the control it is self-signed."""
import subprocess
import time

import lib


def scene(bench):
    subprocess.run(
        (
            "openssl req -x509 -newkey rsa:2048 -nodes -days 30 -subj /CN=plant -keyout ca.key -out ca.pem "
            "-addext keyUsage=keyCertSign,cRLSign"
        ),
        shell=True,
        cwd=bench.dir,
        check=True,
        capture_output=True,
    )
    own, key = bench.certificate("sink", "urn:hollowmere:opcua-sink")
    plc = bench.certificate(
        "server", "urn:open62541.server.application", *([] if lib.CONTROL else ["-CA", "ca.pem", "-CAkey", "ca.key"])
    )
    time.sleep(1.1)  # until the certificates are valid
    bench.plc(*plc)
    bench.opcua_sink("--certificate", own, "--key", key, "--trust", plc[0], "--user", "line", OPCUA_PASSWORD="any")
    time.sleep(3)
    writes, said = len(bench.records("plc")), "".join(bench.lines("opcua")[-1:])
    return writes == 0 and "--" not in said, f"the trusted PLC got {writes} writes. {said}"


lib.main(scene)
