"""E8: `status` names a certificate from 30 days before its end. An agent's certificate runs out, and the controllers
restart, so that it cannot connect again. Just then `status` and `certificate list` stop naming it. Needs Python's
`cryptography`, to shorten the certificate. --control: the controllers do not restart."""
import datetime
import time

from lib import CONTROL, Cluster, cell, main, need
from libguards import option_of


def shorten(cluster, folder, seconds):
    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization

    old = x509.load_pem_x509_certificate(open(folder + "/cert.pem", "rb").read())
    key = serialization.load_pem_private_key(open(cluster.dir + "/credentials/authority/ca-key.pem", "rb").read(), None)
    today = datetime.datetime.now(datetime.timezone.utc)
    new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number)
    new = new.not_valid_before(today - datetime.timedelta(days=1)).not_valid_after(
        today + datetime.timedelta(seconds=seconds)
    )
    for extension in old.extensions:
        new = new.add_extension(extension.value, extension.critical)
    with open(folder + "/cert.pem", "wb") as out:
        out.write(new.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def test():
    with Cluster(cell(), "--tls") as cluster:

        def names_it():
            return "certificate" in cluster.cli("status").stdout

        shorten(cluster, option_of(cluster.agent("edge-1"), "--credentials"), 16)
        time.sleep(18)
        need(names_it(), "`status` never named the certificate")
        for one in [] if CONTROL else cluster.controllers:
            one.start()
            time.sleep(3)
        time.sleep(5)
        return not names_it(), "`status` ends with: " + cluster.cli("status").stdout.split("Needs attention:")[
            -1
        ].replace(cluster.dir, "DIR")


main(test)
