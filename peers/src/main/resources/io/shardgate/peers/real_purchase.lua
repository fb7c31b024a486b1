-- A write of a real player on Kvrocks. Returns "<purchases> <gold>", or nil for a failed guard.
-- KEYS: profile, inventory, save, request ID.
-- ARGV: price, counter, value, the item's field or "" for a save, the field to delete or "".
local reply = redis.call('GET', KEYS[4])
if not reply then
  local counters = redis.call('HMGET', KEYS[1], 'purchases', 'gold')
  -- Lua numbers have 53 bits, so the last ten digits of the gold are computed separately.
  local low = tonumber(string.sub(counters[2], -10)) - tonumber(ARGV[1])
  local high = tonumber(string.sub(counters[2], 1, -11)) + math.floor(low / 1e10)
  if high < 0 or (ARGV[5] ~= '' and redis.call('HDEL', KEYS[2], ARGV[5]) == 0) then
    return nil
  end
  local count = redis.call('HGET', KEYS[2], ARGV[2]) + 1
  if ARGV[4] == '' then
    redis.call('HSET', KEYS[3], 'data', ARGV[3])
    redis.call('HSET', KEYS[2], ARGV[2], count)
  else
    redis.call('HSET', KEYS[2], ARGV[2], count, ARGV[4], ARGV[3])
  end
  -- Reads take no lock and see each call at once, so the profile changes last and in one call.
  local gold = string.format('%.0f%010.0f', high, low % 1e10)
  redis.call('HSET', KEYS[1], 'purchases', counters[1] + 1, 'gold', gold)
  reply = (counters[1] + 1) .. ' ' .. gold
end
redis.call('SET', KEYS[4], reply, 'EX', 3600)
return reply
