"""Shared steps of the scripts that revive an earlier membership."""
