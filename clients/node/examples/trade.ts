import { commands, type Session, Transaction } from "@shardgate/client";
import { checkAmount, GOLD_FIELD, getPlayerKey } from "./player.js";

/** Any number of buyers may try one `listingId` of a seller, and at most one gets the item. */
export interface Listing {
  listingId: string;
  sellerId: string;
  item: string;
  price: number;
}

/** Returns whether the buyer has the item. After an exception or a crash, repeat it with the same `orderId`. */
export async function executeTrade(session: Session, listing: Listing, buyerId: string, orderId: string) {
  const { listingId, sellerId, item, price } = listing;
  checkAmount(price);
  const trade = new Transaction()
    .requireFieldMissing(getPlayerKey(sellerId, "offers"), listingId)
    .requireField(getPlayerKey(sellerId, "inventory"), item, "GE", 1)
    .requireField(getPlayerKey(buyerId, "profile"), GOLD_FIELD, "GE", price)
    .addCommand(commands.setField(getPlayerKey(sellerId, "offers"), listingId, "sold"))
    .addCommand(commands.incrementField(getPlayerKey(sellerId, "inventory"), item, -1))
    .addCommand(commands.incrementField(getPlayerKey(sellerId, "profile"), GOLD_FIELD, price))
    .addCommand(commands.incrementField(getPlayerKey(buyerId, "profile"), GOLD_FIELD, -price))
    .addCommand(commands.incrementField(getPlayerKey(buyerId, "inventory"), item, 1));
  return (await session.executeCommand(trade.buildCommand().withRequestId(orderId))).isApplied;
}
