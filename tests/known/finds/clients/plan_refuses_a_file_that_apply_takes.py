"""A file puts a chain and later retires it, as `op` items may. `validate` calls it valid and `apply` makes it, but
`plan` exits with 2. With --control the file retires the chain first and then puts it."""
from lib import CONTROL, Cluster, cell, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        items = [{"op": "put", "chain": line("weld", None)}, {"op": "retire", "id": "weld"}]
        path = c.file(items[::-1] if CONTROL else items)
        plan, apply = c.cli("plan", "-f", path), c.cli("apply", "-f", path)
        return (
            plan.returncode == 2 and apply.returncode == 0,
            f"plan exits with {plan.returncode}, and apply with {apply.returncode}. {plan.stderr}",
        )


main(test)
