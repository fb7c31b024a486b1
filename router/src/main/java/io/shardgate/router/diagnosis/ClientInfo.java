package io.shardgate.router.diagnosis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** The description of one connection. Only the connection's event loop updates it, and any thread may read it or request a kill. */
public final class ClientInfo {
    private final long id;
    private final String address;
    private final long startNanos;
    private volatile String name = "";
    private volatile String userName = "";
    private volatile boolean isResp3;
    private volatile boolean isKilled;
    private volatile long activityNanos;
    private volatile long requestBytes;
    private volatile long unsentBytes;

    public ClientInfo(long id, String address, long startNanos) {
        this.id = id;
        this.address = address;
        this.startNanos = startNanos;
        activityNanos = startNanos;
    }

    public long getId() {
        return id;
    }

    public String getAddress() {
        return address;
    }

    /** Returns an empty string for a connection without a name. */
    public String getName() {
        return name;
    }

    public void setName(String name) {
        this.name = name;
    }

    public String getUserName() {
        return userName;
    }

    public void setUserName(String userName) {
        this.userName = userName;
    }

    public boolean isResp3() {
        return isResp3;
    }

    public void setResp3(boolean isResp3) {
        this.isResp3 = isResp3;
    }

    public boolean isKilled() {
        return isKilled;
    }

    public void markKilled() {
        isKilled = true;
    }

    /** Records that the connection has received input. */
    public void recordActivity(long nowNanos) {
        activityNanos = nowNanos;
    }

    public void recordBuffers(long requestBytes, long unsentBytes) {
        this.requestBytes = requestBytes;
        this.unsentBytes = unsentBytes;
    }

    /** Returns a line of {@code CLIENT LIST}, with the field names of Redis. */
    public String formatLine(long nowNanos) {
        return "id=" + id + " addr=" + address + " name=" + name + " age="
                + NANOSECONDS.toSeconds(nowNanos - startNanos) + " idle="
                + NANOSECONDS.toSeconds(nowNanos - activityNanos) + " db=0 qbuf=" + requestBytes + " omem="
                + unsentBytes + " user=" + userName + " resp=" + (isResp3 ? 3 : 2) + "\n";
    }
}
