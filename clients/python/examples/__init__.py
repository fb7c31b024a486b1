"""Patterns for game servers. For the blocking client, remove async and await, and use Session."""
