// Mail is delivered once and claimed once. A mailbox has a capacity, and expires some time after its last mail.
import { commands, type Session, Transaction } from "@shardgate/client";
import { checkAmount, GOLD_FIELD, getPlayerKey } from "./player.js";

export const CAPACITY = 100;
const LIFETIME_MILLIS = 30 * 24 * 60 * 60 * 1000;

/** Returns false if the mailbox is full. A repeated `mailId` gets the first result. */
export async function sendMail(session: Session, recipientId: string, mailId: string, gold: number) {
  checkAmount(gold);
  const mailKey = getPlayerKey(recipientId, "mail");
  const delivery = new Transaction()
    .requireFieldCount(mailKey, "LT", CAPACITY)
    .addCommand(commands.setField(mailKey, mailId, gold))
    .addCommand(commands.expireKey(mailKey, LIFETIME_MILLIS));
  return (await session.executeCommand(delivery.buildCommand().withRequestId(mailId))).isApplied;
}

/** Returns the gold of each mail by its ID. The read is fresh, because other sessions send the mail. */
export function listMail(session: Session, playerId: string) {
  return session.executeCommand(commands.getAllFields(getPlayerKey(playerId, "mail")).withFreshRead());
}

/** Deletes the mail and adds its `gold`. Returns false if there is no such mail, as after an earlier claim. */
export async function claimMail(session: Session, playerId: string, mailId: string, gold: number) {
  const mailKey = getPlayerKey(playerId, "mail");
  const claim = new Transaction()
    .requireField(mailKey, mailId, "EQ", String(gold))
    .addCommand(commands.deleteFields(mailKey, mailId))
    .addCommand(commands.incrementField(getPlayerKey(playerId, "profile"), GOLD_FIELD, gold));
  return (await session.executeCommand(claim.buildCommand())).isApplied;
}
