package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.migration.Format1Migration;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.core.topology.ShardRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the metadata store. Each value starts with a format version. All of it may be old or lost: the groups
 * are the authority, and their heartbeats repair it.
 *
 * @param shardRoutes the routes that differ from the initial placement
 */
public record StoredMetadata(
        ClusterRecord cluster,
        List<GroupRecord> groups,
        List<ShardRoute> shardRoutes,
        List<MoveRecord> moves,
        List<ShardPins.ShardPinRecord> shardPins,
        List<SplitSwitches.SplitSwitchRecord> splitSwitches,
        List<RequestLog.RequestRecord> requests,
        List<CoordinatorNamesRecord.CoordinatorName> coordinatorNames,
        List<AppointmentsRecord> appointments,
        List<LostRangesRecord> lostRanges,
        List<PrimaryPinRecord> primaryPins,
        List<StopReservationRecord> stopReservations,
        ReceiptHoldRecord receiptHold,
        PoolsRecord pools,
        BackupSettings backup,
        long lastPointNumber,
        @Nullable RestoreRecord restore,
        List<RestoreRecord.RestoredGroupRecord> restoredGroups) {
    private static final byte FORMAT_VERSION = 2;
    private static final RecordCodec<Entry> CODEC = new RecordCodec<>(Entry.class);

    /** A value in the store. */
    public sealed interface Entry
            permits FormatRecord,
                    RestoreRecord,
                    RestoreRecord.RestoredGroupRecord,
                    BackupRecord,
                    PoolsRecord,
                    ReceiptHoldRecord,
                    CoordinatorNamesRecord,
                    ClusterRecord,
                    GroupRecord,
                    ShardRecord,
                    MoveRecord,
                    PrimaryPinRecord,
                    StopReservationRecord,
                    ShardPins.ShardPinRecord,
                    SplitSwitches.SplitSwitchRecord,
                    RequestLog.RequestRecord,
                    AppointmentsRecord,
                    LostRangesRecord {
        String getKey();
    }

    @Tag(3)
    public record ShardRecord(@Tag(1) ShardRoute route) implements Entry {
        @Override
        public String getKey() {
            return "shard-" + route.shardId();
        }
    }

    public static StoredMetadata decodeEntries(Map<String, byte[]> contents) {
        ClusterRecord cluster = ClusterRecord.UNINITIALIZED;
        PoolsRecord pools = PoolsRecord.EMPTY;
        ReceiptHoldRecord receiptHold = ReceiptHoldRecord.NONE;
        BackupRecord backup = new BackupRecord(BackupSettings.NONE, 0);
        RestoreRecord restore = null;
        List<RestoreRecord.RestoredGroupRecord> restoredGroups = new ArrayList<>();
        List<GroupRecord> groups = new ArrayList<>();
        List<ShardRoute> shardRoutes = new ArrayList<>();
        List<MoveRecord> moves = new ArrayList<>();
        List<ShardPins.ShardPinRecord> shardPins = new ArrayList<>();
        List<SplitSwitches.SplitSwitchRecord> splitSwitches = new ArrayList<>();
        List<RequestLog.RequestRecord> requests = new ArrayList<>();
        List<CoordinatorNamesRecord.CoordinatorName> coordinatorNames = List.of();
        List<PrimaryPinRecord> primaryPins = new ArrayList<>();
        List<StopReservationRecord> stopReservations = new ArrayList<>();
        List<AppointmentsRecord> appointments = new ArrayList<>();
        List<LostRangesRecord> lostRanges = new ArrayList<>();
        for (Map.Entry<String, byte[]> pair : new TreeMap<>(contents).entrySet()) {
            switch (decodeEntry(pair.getKey(), pair.getValue())) {
                case FormatRecord _ -> {}
                case CoordinatorNamesRecord entry -> coordinatorNames = entry.names();
                case BackupRecord entry -> backup = entry;
                case RestoreRecord entry -> restore = entry;
                case RestoreRecord.RestoredGroupRecord entry -> restoredGroups.add(entry);
                case ReceiptHoldRecord entry -> receiptHold = entry;
                case PoolsRecord entry -> pools = entry;
                case ClusterRecord entry -> cluster = entry;
                case GroupRecord entry -> groups.add(entry);
                case ShardRecord entry -> shardRoutes.add(entry.route());
                case MoveRecord entry -> moves.add(entry);
                case ShardPins.ShardPinRecord entry -> shardPins.add(entry);
                case SplitSwitches.SplitSwitchRecord entry -> splitSwitches.add(entry);
                case RequestLog.RequestRecord entry -> requests.add(entry);
                case PrimaryPinRecord entry -> primaryPins.add(entry);
                case StopReservationRecord entry -> stopReservations.add(entry);
                case AppointmentsRecord entry -> appointments.add(entry);
                case LostRangesRecord entry -> lostRanges.add(entry);
            }
        }
        return new StoredMetadata(
                cluster,
                groups,
                shardRoutes,
                moves,
                shardPins,
                splitSwitches,
                requests,
                coordinatorNames,
                appointments,
                lostRanges,
                primaryPins,
                stopReservations,
                receiptHold,
                pools,
                backup.settings(),
                backup.lastPointNumber(),
                restore,
                restoredGroups);
    }

    /** Decodes the value of {@link MetadataStore#FORMAT_KEY}, which every release can read. */
    public static int decodeFormatLevel(byte @Nullable [] value) {
        return value == null
                ? FormatLevels.MIN_SUPPORTED
                : ((FormatRecord) decodeEntry(MetadataStore.FORMAT_KEY, value)).formatLevel();
    }

    public static byte[] encodeEntry(Entry entry, int formatLevel) {
        byte[] body = CODEC.encodeRecord(entry, formatLevel);
        byte[] value = new byte[1 + body.length];
        value[0] = FORMAT_VERSION;
        System.arraycopy(body, 0, value, 1, body.length);
        return value;
    }

    private static Entry decodeEntry(String key, byte[] value) {
        int version = value.length == 0 ? 0 : value[0];
        if (version != FORMAT_VERSION && !isFormat1(value)) {
            throw new IllegalStateException(
                    "metadata key=" + key + " has formatVersion=" + version + ", expected " + FORMAT_VERSION);
        }
        byte[] body = Arrays.copyOfRange(value, 1, value.length);
        return CODEC.decodeRecord(isFormat1(value) ? Format1Migration.convertMetadata(key, body) : body);
    }

    /** Returns the entries that have yet to be written again in the current format. */
    public static List<Entry> listFormat1Entries(Map<String, byte[]> contents) {
        return contents.entrySet().stream()
                .filter(pair -> isFormat1(pair.getValue()))
                .map(pair -> decodeEntry(pair.getKey(), pair.getValue()))
                .toList();
    }

    private static boolean isFormat1(byte[] value) {
        return value.length > 0 && value[0] == Format1Migration.FORMAT_VERSION;
    }
}
