"""Who belongs to a generation, whether they are alive, and who is to blame when it ends."""
