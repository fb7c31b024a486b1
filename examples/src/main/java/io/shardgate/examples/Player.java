package io.shardgate.examples;

/** Names a player's keys. They share the hash tag {@code id}, so one transaction can use all of them. */
public record Player(String id) {
    /** A field of {@link #getProfileKey}. */
    public static final String GOLD_FIELD = "gold";

    public Player {
        if (id.isEmpty() || id.contains("}")) {
            throw new IllegalArgumentException("id=" + id + " is not a hash tag: it is empty or contains '}'");
        }
    }

    public String getProfileKey() {
        return getKey("profile");
    }

    /** Returns the key of a hash from item name to count. */
    public String getInventoryKey() {
        return getKey("inventory");
    }

    public String getKey(String name) {
        return "{" + id + "}:" + name;
    }
}
