from dataclasses import dataclass

from shardgate import AsyncSession, Transaction, commands

from .player import GOLD_FIELD, check_amount, get_player_key


@dataclass(frozen=True)
class Listing:
    """Any number of buyers may try one listing_id of a seller, and at most one gets the item."""

    listing_id: str
    seller_id: str
    item: str
    price: int


async def execute_trade(session: AsyncSession, listing: Listing, buyer_id: str, order_id: str) -> bool:
    """Returns whether the buyer has the item. After an exception or a crash, repeat it with the same order_id."""
    check_amount(listing.price)
    offers_key = get_player_key(listing.seller_id, "offers")
    seller_inventory_key = get_player_key(listing.seller_id, "inventory")
    buyer_profile_key = get_player_key(buyer_id, "profile")
    result = await session.execute_command(
        Transaction()
        .require_field_missing(offers_key, listing.listing_id)
        .require_field(seller_inventory_key, listing.item, "GE", 1)
        .require_field(buyer_profile_key, GOLD_FIELD, "GE", listing.price)
        .add_command(commands.set_field(offers_key, listing.listing_id, "sold"))
        .add_command(commands.increment_field(seller_inventory_key, listing.item, -1))
        .add_command(commands.increment_field(get_player_key(listing.seller_id, "profile"), GOLD_FIELD, listing.price))
        .add_command(commands.increment_field(buyer_profile_key, GOLD_FIELD, -listing.price))
        .add_command(commands.increment_field(get_player_key(buyer_id, "inventory"), listing.item, 1))
        .build_command()
        .with_request_id(order_id)
    )
    return result.is_applied
