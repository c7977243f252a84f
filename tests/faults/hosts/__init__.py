"""A cluster whose processes have hosts of their own, real or in network namespaces, and meet real faults."""
