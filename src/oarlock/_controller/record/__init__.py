"""What a named service serves, kept beyond its program. `recorder.py` has the rule."""
