package io.shardgate.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;

/** Name resolution for processes whose peers may restart under the same host name at another IP address. */
public final class HostNames {
    private HostNames() {}

    /**
     * Turns off the JDK's cache, which keeps an address for 30 s and a failure for 10 s. The JDK reads these properties at
     * the first lookup of the process, so this call must precede it.
     */
    public static void disableCache() {
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
    }

    static boolean isIpAddress(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    /** Blocks for a lookup. A failed one returns false, so that an outage of the name service closes no connection. */
    static boolean hasOtherAddress(String host, InetAddress formerAddress) {
        try {
            return !List.of(InetAddress.getAllByName(host)).contains(formerAddress);
        } catch (UnknownHostException e) {
            return false;
        }
    }
}
