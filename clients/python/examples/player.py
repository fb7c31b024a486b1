GOLD_FIELD = "gold"


def get_player_key(player_id: str, name: str) -> str:
    """All keys of a player have the hash tag player_id, so a transaction on them is one write."""
    if not player_id or "}" in player_id:
        raise ValueError(f"{player_id=} is not a hash tag: it is empty or contains '}}'")
    return f"{{{player_id}}}:{name}"


def check_amount(gold: int) -> None:
    if not (isinstance(gold, int) and gold >= 0):
        raise ValueError(f"{gold=} must be a non-negative integer")
