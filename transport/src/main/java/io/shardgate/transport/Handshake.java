package io.shardgate.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AttributeKey;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.transport.Greeting.ServerName;
import io.shardgate.transport.security.Secret;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that open a connection. Each side sends the magic number, the handshake's version, a length and a
 * {@link Greeting}. With a secret, the client and then the server send a proof: a status byte and a MAC of their side and
 * of both greetings. On success the handler fires the {@link ConnectionRole} as a user event and leaves the pipeline.
 */
abstract class Handshake extends ByteToMessageDecoder {
    static final int MAGIC = 0x53474154;

    /** Format 1 has the same first six bytes. Later formats keep this version, and name their levels in the greeting. */
    static final short VERSION = 2;

    static final RecordCodec<Greeting> GREETING_CODEC = new RecordCodec<>(Greeting.class);
    static final byte CLIENT_SIDE = 'C';
    static final byte SERVER_SIDE = 'S';
    static final int MAC_BYTES = 32;

    private static final int NONCE_BYTES = 32;
    private static final int VERSION_INDEX = 4;
    private static final int LENGTH_INDEX = 6;
    private static final int HEADER_BYTES = 8;
    /** The newest format level of the cluster's process at the other end. Absent until the handshake has succeeded. */
    static final AttributeKey<Integer> REMOTE_FORMAT_LEVEL = AttributeKey.valueOf("remoteFormatLevel");

    private static final int MAX_GREETING_BYTES = 16 << 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The ordinals are sent, so a new constant goes at the end. */
    enum Status {
        ACCEPTED,
        UNSUPPORTED_VERSION,
        ROLE_REFUSED,
        SECRET_REQUIRED,
        SECRET_NOT_CONFIGURED,
        SECRET_MISMATCH,
        OTHER_SERVICE,
        OTHER_NODE,
        OTHER_CLUSTER,
        OTHER_COORDINATORS
    }

    final ProcessIdentity identity;

    private byte[] sentGreeting = {};
    private byte[] receivedGreeting = {};
    private @Nullable Greeting decodedGreeting;
    private boolean hasFailed;

    Handshake(ProcessIdentity identity) {
        this.identity = identity;
    }

    abstract void handleGreeting(ChannelHandlerContext context, Greeting greeting) throws HandshakeException;

    abstract void handleProof(ChannelHandlerContext context, Greeting greeting, int statusCode, byte[] mac)
            throws HandshakeException;

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        try {
            if (hasFailed) {
                input.skipBytes(input.readableBytes());
            } else if (decodedGreeting == null) {
                readGreeting(context, input);
            } else if (input.readableBytes() >= 1 + MAC_BYTES) {
                handleProof(
                        context,
                        decodedGreeting,
                        input.readUnsignedByte(),
                        ByteBufUtil.getBytes(input.readSlice(MAC_BYTES)));
            }
        } catch (HandshakeException e) {
            hasFailed = true;
            input.skipBytes(input.readableBytes());
            context.fireExceptionCaught(e);
        }
    }

    private void readGreeting(ChannelHandlerContext context, ByteBuf input) throws HandshakeException {
        if (input.readableBytes() < LENGTH_INDEX) {
            return;
        }
        if (input.getInt(input.readerIndex()) != MAGIC) {
            throw new HandshakeException("the other side does not use the internal protocol; check the port, and that"
                    + " both sides or neither use TLS");
        }
        short version = input.getShort(input.readerIndex() + VERSION_INDEX);
        if (version != VERSION) {
            if (sentGreeting.length == 0) {
                var _ = context.writeAndFlush(
                        Unpooled.buffer()
                                .writeInt(MAGIC)
                                .writeShort(VERSION)
                                .writeByte(Status.UNSUPPORTED_VERSION.ordinal()),
                        context.voidPromise());
            }
            throw new HandshakeException("the other side has formatVersion=" + version + ", expected " + VERSION
                    + "; stop every process of the cluster before the upgrade from format 1");
        }
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        int greetingBytes = HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + LENGTH_INDEX);
        if (greetingBytes > MAX_GREETING_BYTES) {
            throw new HandshakeException("greetingBytes=" + greetingBytes + " exceeds " + MAX_GREETING_BYTES);
        } else if (input.readableBytes() >= greetingBytes) {
            receivedGreeting = ByteBufUtil.getBytes(input.readSlice(greetingBytes));
            decodedGreeting = decodeGreeting(Arrays.copyOfRange(receivedGreeting, HEADER_BYTES, greetingBytes));
            handleGreeting(context, decodedGreeting);
        }
    }

    private static Greeting decodeGreeting(byte[] body) throws HandshakeException {
        Greeting greeting;
        try {
            greeting = GREETING_CODEC.decodeRecord(body);
        } catch (RuntimeException e) {
            throw new HandshakeException("the greeting is malformed: " + e.getMessage());
        }
        // The node ID of an unauthenticated client appears in the log.
        if (greeting.server().nodeId().chars().anyMatch(Character::isISOControl)) {
            throw new HandshakeException("the greeting is malformed: its nodeId contains a control character");
        }
        return greeting;
    }

    static byte[] encodeGreeting(Greeting greeting) {
        byte[] body = GREETING_CODEC.encodeRecord(greeting);
        return ByteBufUtil.getBytes(Unpooled.buffer()
                .writeInt(MAGIC)
                .writeShort(VERSION)
                .writeShort(body.length)
                .writeBytes(body));
    }

    /** The cluster's format level decides what is sent, and lies in the range of every process that it admits. */
    static void requireCommonFormatLevel(Greeting greeting) throws HandshakeException {
        if (!hasCommonFormatLevel(greeting)) {
            throw new HandshakeException("the other side supports the format levels " + greeting.minFormatLevel()
                    + " to " + greeting.maxFormatLevel() + ", and this side " + FormatLevels.MIN_RUNNING + " to "
                    + FormatLevels.MAX_SUPPORTED);
        }
    }

    static boolean hasCommonFormatLevel(Greeting greeting) {
        return Math.max(greeting.minFormatLevel(), FormatLevels.MIN_RUNNING)
                <= Math.min(greeting.maxFormatLevel(), FormatLevels.MAX_SUPPORTED);
    }

    final void sendGreeting(ChannelHandlerContext context, int code, @Nullable Secret secret, ServerName server) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        sentGreeting = encodeGreeting(new Greeting(
                code,
                secret != null,
                nonce,
                FormatLevels.MIN_RUNNING,
                FormatLevels.MAX_SUPPORTED,
                server,
                identity.getAnnouncedCoordinators(),
                identity.getLinkFaultNodeId()));
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(sentGreeting), context.voidPromise());
    }

    final void sendProof(ChannelHandlerContext context, Secret secret, byte ownSide) {
        sendStatus(context, Status.ACCEPTED, secret.computeMac(new byte[] {ownSide}, sentGreeting, receivedGreeting));
    }

    final void sendStatus(ChannelHandlerContext context, Status status, byte[] mac) {
        var _ = context.writeAndFlush(
                Unpooled.buffer().writeByte(status.ordinal()).writeBytes(mac), context.voidPromise());
    }

    final boolean isProofValid(byte[] mac, Secret secret, byte otherSide) {
        return MessageDigest.isEqual(mac, secret.computeMac(new byte[] {otherSide}, receivedGreeting, sentGreeting));
    }

    final void completeHandshake(ChannelHandlerContext context, ConnectionRole role) {
        String remoteNodeId = requireNonNull(decodedGreeting).linkFaultNodeId();
        if (!remoteNodeId.isEmpty() && !identity.getLinkFaultNodeId().isEmpty()) {
            context.pipeline().addAfter(context.name(), "link-fault", new LinkFaultFilter(identity, remoteNodeId));
        }
        if (role == ConnectionRole.PROCESS) {
            context.channel().attr(REMOTE_FORMAT_LEVEL).set(decodedGreeting.maxFormatLevel());
        }
        context.fireUserEventTriggered(role);
        context.pipeline().remove(this);
    }

    static HandshakeException createRefusal(int statusCode, ConnectionRole role, ServerName expected) {
        if (statusCode < 0 || statusCode >= Status.values().length) {
            return new HandshakeException("the server answered with unknown statusCode=" + statusCode);
        }
        return new HandshakeException(
                switch (Status.values()[statusCode]) {
                    case ACCEPTED, UNSUPPORTED_VERSION -> "the server refuses the format levels of the client";
                    case ROLE_REFUSED -> "the port accepts no connections with role=" + role;
                    case SECRET_REQUIRED ->
                        "the server requires the " + role.getSecretName() + ", and the client has none";
                    case SECRET_NOT_CONFIGURED -> "the server has no " + role.getSecretName() + " to authenticate with";
                    case SECRET_MISMATCH -> "the " + role.getSecretName() + " differs between client and server";
                    case OTHER_SERVICE -> "the port does not belong to the expected service=" + expected.service();
                    case OTHER_NODE ->
                        "the address belongs to another node than the expected nodeId=" + expected.nodeId();
                    case OTHER_CLUSTER -> "the server is not in the expected clusterId=" + expected.clusterId();
                    case OTHER_COORDINATORS ->
                        "the client and the server have reached no coordinator in common; one of them is"
                                + " still starting, or belongs to a copy of the cluster";
                });
    }
}
