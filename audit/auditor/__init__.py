"""Checks Tidecast's records against its promises. Written from the docs alone."""
