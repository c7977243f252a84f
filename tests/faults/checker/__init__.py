"""The one format of a run's record, and the rules that it is held to. Nothing here talks to a cluster."""
