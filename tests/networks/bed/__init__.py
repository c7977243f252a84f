"""A plant's network on one Linux machine, for tests and for the pilot example. It needs root."""
from .cluster import Cluster
from .network import Bed

__all__ = ["Bed", "Cluster"]
