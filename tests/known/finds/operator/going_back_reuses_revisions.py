"""A cluster is upgraded from 0.4.0, used, taken back as docs/upgrading.md says, used, and upgraded again. No new epoch
begins, so the same revisions name other statuses: a watcher that goes on misses changes with no 410, and a stale
If-Match overwrites one. The control goes back by the manual's other way, a restore of the backup."""
import os
import time

from lib import CONTROL, Cluster, OLD, cell, line, main, need


def test(root):
    c = Cluster(root).up(cell(), program=OLD)

    def edit(text):
        return c.put(line("weld", None, labels={"recipe": text}))["revision"]

    edit("first")
    backup = c.backup()
    c.upgrade()
    time.sleep(1)
    known = [edit(f"lost-{n}") for n in range(3)][-1]
    c.down()
    for one in c.controllers:
        os.rename(one["data_dir"], one["data_dir"] + ".aside")
        (
            os.mkdir(one["data_dir"])
            if CONTROL
            else os.rename(one["data_dir"] + ".aside/before-upgrade-1", one["data_dir"])
        )
    if CONTROL:
        need(
            c.cli(
                "init", "--data-dir", c.controllers[0]["data_dir"], "--backup", backup, "--replace", program=OLD
            ).returncode
            == 0,
            "init",
        )
    c.up(program=OLD)
    time.sleep(1)
    back = c.chain("weld")["revision"]
    for n in range(3):
        edit(f"kept-{n}")
    c.upgrade()
    link = c.connect()
    link.request("GET", f"/v1/events?after={known}", headers={"Authorization": "Bearer " + c.info["token"]})
    watch = link.getresponse().status
    link.close()
    had = c.chain("weld")["spec"]["labels"]["recipe"]
    put = c.call(
        "PUT",
        "/v1/chains/weld",
        line("weld", None, labels={"recipe": "lost-2"}, priority=9),
        headers={"If-Match": str(known)},
    )[0]
    return (
        back < known or watch != 410 or put != 412,
        (
            f"a client read weld at revision {known} with the recipe lost-2, and after going back at revision {back};"
            f" once it had the recipe {had}, a watch after {known} got {watch} and a put with If-Match: {known} got"
            f" {put}"
        ),
    )


main(test)
