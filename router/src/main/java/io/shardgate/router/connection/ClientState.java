package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.dispatch.ClientUsers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A connection's authentication, protocol version and name, and the commands that change them. */
final class ClientState {
    private static final byte[] DEFAULT_USER = ClientUsers.DEFAULT_NAME.getBytes(UTF_8);
    private static final int MAX_NAME_BYTES = 1_024;

    private final @Nullable ClientUsers users;
    private final ClientInfo info;
    private final int hostHash;
    private ClientUsers.@Nullable User user;
    private byte @Nullable [] name;
    private int nameHash;

    ClientState(@Nullable ClientUsers users, ClientInfo info, int hostHash) {
        this.hostHash = hostHash;
        this.users = users;
        this.info = info;
        setUser(null);
    }

    ClientInfo getInfo() {
        return info;
    }

    boolean isAuthenticated() {
        return users == null || user != null;
    }

    boolean isUserRemoved() {
        return user != null && user.isRemoved();
    }

    /** Throws {@code NOPERM} for a write of a read-only user. A transaction is a write if any of its steps is. */
    void checkAccess(boolean isWrite) {
        if (isWrite && user != null && !user.mayWrite()) {
            throw new CommandException("NOPERM User " + user.getName() + " is read-only");
        }
    }

    boolean isResp3() {
        return info.isResp3();
    }

    void switchToResp3() {
        info.setResp3(true);
    }

    void setName(byte @Nullable [] newName) {
        name = newName;
        nameHash = Arrays.hashCode(newName);
        info.setName(newName == null ? "" : new String(newName, ISO_8859_1));
    }

    /** The connections of one host with one name, or without a name, count as one client in every queue. */
    int getClientHash() {
        return hostHash * 0x9E3779B9 + nameHash;
    }

    byte[] executeReset() {
        setName(null);
        info.setResp3(false);
        setUser(null);
        return new RespWriter().writeSimpleString("RESET").toByteArray();
    }

    byte[] executeAuth(byte[][] arguments) {
        if (arguments.length > 3) {
            throw new CommandException(Arguments.SYNTAX_ERROR);
        }
        if (arguments.length == 2 && users == null) {
            throw new CommandException("ERR AUTH <password> called without any password configured for the default"
                    + " user. Are you sure your configuration is correct?");
        }
        authenticateUser(arguments.length == 3 ? arguments[1] : DEFAULT_USER, arguments[arguments.length - 1]);
        return RespValues.OK;
    }

    byte[] executeHello(byte[][] arguments) {
        long version = isResp3() ? 3 : 2;
        if (arguments.length > 1) {
            version = Arguments.parseInteger(arguments[1], "ERR Protocol version is not an integer or out of range");
        }
        if (version != 2 && version != 3) {
            throw new CommandException("NOPROTO unsupported protocol version");
        }
        byte[] newName = name;
        for (int index = 2; index < arguments.length; ) {
            if (Arguments.isKeyword(arguments[index], "AUTH") && index + 2 < arguments.length) {
                authenticateUser(arguments[index + 1], arguments[index + 2]);
                index += 3;
            } else if (Arguments.isKeyword(arguments[index], "SETNAME") && index + 1 < arguments.length) {
                newName = parseName(arguments[index + 1]);
                index += 2;
            } else {
                throw new CommandException(
                        "ERR Syntax error in HELLO option " + Arguments.quoteArgument(arguments[index]));
            }
        }
        if (!isAuthenticated()) {
            throw new CommandException("NOAUTH HELLO must be called with the client already authenticated, otherwise"
                    + " the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client and"
                    + " select the RESP protocol version at the same time");
        }
        setName(newName);
        info.setResp3(version == 3);
        RespWriter reply = new RespWriter().writeMapHeader(7);
        reply.writeBulkString("server").writeBulkString("redis");
        reply.writeBulkString("version").writeBulkString(ServerDescription.REDIS_VERSION);
        reply.writeBulkString("proto").writeInteger(version);
        reply.writeBulkString("id").writeInteger(info.getId());
        reply.writeBulkString("mode").writeBulkString("standalone");
        reply.writeBulkString("role").writeBulkString("master");
        return reply.writeBulkString("modules").writeArrayHeader(0).toByteArray();
    }

    byte[] executeClient(byte[][] arguments, long nowNanos) {
        byte[] subcommand = arguments[1];
        if (Arguments.isKeyword(subcommand, "SETNAME") && arguments.length == 3) {
            setName(parseName(arguments[2]));
            return RespValues.OK;
        }
        if (Arguments.isKeyword(subcommand, "SETINFO") && arguments.length == 4) {
            return RespValues.OK;
        }
        if (Arguments.isKeyword(subcommand, "GETNAME") && arguments.length == 2) {
            return new RespWriter().writeBulkString(name).toByteArray();
        }
        if (Arguments.isKeyword(subcommand, "ID") && arguments.length == 2) {
            return new RespWriter().writeInteger(info.getId()).toByteArray();
        }
        if (Arguments.isKeyword(subcommand, "INFO") && arguments.length == 2) {
            return new RespWriter().writeBulkString(info.formatLine(nowNanos)).toByteArray();
        }
        throw ServerDescription.createSubcommandError(
                arguments, "CLIENT", "SETNAME, GETNAME, SETINFO, ID, INFO, LIST and KILL");
    }

    byte[] executeAcl(byte[][] arguments) {
        if (!Arguments.isKeyword(arguments[1], "WHOAMI") || arguments.length != 2) {
            throw ServerDescription.createSubcommandError(arguments, "ACL", "WHOAMI");
        }
        return new RespWriter().writeBulkString(info.getUserName()).toByteArray();
    }

    private void setUser(ClientUsers.@Nullable User newUser) {
        user = newUser;
        info.setUserName(newUser == null ? ClientUsers.DEFAULT_NAME : newUser.getName());
    }

    private void authenticateUser(byte[] userName, byte[] password) {
        ClientUsers.User authenticated = users == null ? null : users.authenticateUser(userName, password);
        if (users == null ? !Arrays.equals(userName, DEFAULT_USER) : authenticated == null) {
            throw new CommandException("WRONGPASS invalid username-password pair or user is disabled.");
        }
        setUser(authenticated);
    }

    static byte @Nullable [] parseName(byte[] text) {
        if (text.length > MAX_NAME_BYTES) {
            throw new CommandException(Limits.formatSizeError("client name", text.length, MAX_NAME_BYTES));
        }
        for (byte character : text) {
            if (character < '!' || character > '~') {
                throw new CommandException("ERR Client names cannot contain spaces, newlines or special characters.");
            }
        }
        return text.length == 0 ? null : text;
    }
}
