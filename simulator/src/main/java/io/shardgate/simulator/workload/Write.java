package io.shardgate.simulator.workload;

import java.util.ArrayList;
import java.util.List;

/** One logical write on a player. Applying it increments the profile field {@code w<number>}, which must end at 1. */
public final class Write {
    /** What the write changes besides its own field. */
    public enum Kind {
        /** Nothing, so that it can be a single plain command. */
        MARK,
        /** Adds {@code amount} gold. */
        DEPOSIT,
        /** Exchanges {@code amount} gold for an item, if there is enough. */
        PURCHASE,
        /** Deletes the bag, creates it again with {@code amount} fields, and replaces the saved game and its copy in the bag. */
        REPLACE_BAG,
        /** Sets one field in the profile and in the bag, or deletes it from both if {@code amount} is 0. */
        UPDATE_LABEL
    }

    private static final String BAG_VALUE_PADDING = "-".repeat(100);
    private static final int SAVED_GAME_STEP_BYTES = 1_100;
    private static final int ITEM_KIND_COUNT = 5;

    final Player player;
    final int number;
    final Kind kind;
    final int amount;
    int runningAttemptCount;
    boolean mayBeApplied;
    boolean hasFailedGuard;

    Write(Player player, int number, Kind kind, int amount) {
        this.player = player;
        this.number = number;
        this.kind = kind;
        this.amount = amount;
    }

    String getItemField() {
        return "item" + number % ITEM_KIND_COUNT;
    }

    String getBagValue() {
        return number % 3 == 0 ? number + BAG_VALUE_PADDING : Integer.toString(number);
    }

    /** Returns a string that is short, or long enough to be staged in chunks. No two of its chunks are equal. */
    String getSavedGame() {
        StringBuilder text = new StringBuilder("w" + number);
        while (text.length() < number % 4 * SAVED_GAME_STEP_BYTES) {
            text.append(" w" + number + "@" + text.length());
        }
        return text.toString();
    }

    List<String> createMarkCommand() {
        return List.of("HINCRBY", player.profileKey, "w" + number, "1");
    }

    /** Returns the steps of the write's transaction. Only a purchase has a step that MULTI does not accept. */
    List<List<String>> createSteps() {
        String profile = player.profileKey;
        String numberText = Integer.toString(number);
        List<List<String>> steps = new ArrayList<>();
        switch (kind) {
            case MARK -> {}
            case DEPOSIT -> steps.add(List.of("HINCRBY", profile, "gold", Integer.toString(amount)));
            case PURCHASE -> {
                steps.add(List.of("HINCRBY", player.inventoryKey, getItemField(), "1"));
                steps.add(List.of("REQUIRE", profile, "gold", "GE", Integer.toString(amount)));
                steps.add(List.of("HINCRBY", profile, "gold", Integer.toString(-amount)));
            }
            case REPLACE_BAG -> {
                steps.add(List.of("DEL", player.bagKey));
                steps.add(List.of("HDEL", profile, "label"));
                steps.add(List.of("HSET", profile, "bag", numberText));
                steps.add(List.of("SET", player.savedGameKey, getSavedGame()));
                if (amount > 0) {
                    steps.add(createFillCommand());
                    steps.add(List.of("HSET", player.bagKey, "saved", getSavedGame()));
                }
            }
            case UPDATE_LABEL -> {
                for (String key : List.of(profile, player.bagKey)) {
                    steps.add(amount == 0 ? List.of("HDEL", key, "label") : List.of("HSET", key, "label", numberText));
                }
            }
        }
        steps.add(createMarkCommand());
        return steps;
    }

    private List<String> createFillCommand() {
        List<String> command = new ArrayList<>(List.of("HSET", player.bagKey));
        for (int index = 0; index < amount; index++) {
            command.add("f" + index);
            command.add(getBagValue());
        }
        return command;
    }

    @Override
    public String toString() {
        return kind + " w" + number + " of " + player;
    }
}
